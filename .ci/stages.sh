# Runs the stages of `.ci/run`. A stage is a function. Each runner ends the script if one of its stages has failed.

log_directory=target/ci
rm -rf "$log_directory"
mkdir -p "$log_directory"

# Runs the stage `$1`, and prints its result and its times. A failure leaves the file `$1.failed`.
run_stage() {
    local TIMEFORMAT='%0R s, CPU %0U + %0S s' result=pass status
    # Bash ignores `set -e` inside a condition, so the status is read afterwards.
    set +e
    { time { (set -e; "$1") </dev/null >"$log_directory/$1.log" 2>&1; }; } 2>"$log_directory/$1.time"
    status=$?
    set -e
    ((status == 0)) || { result=FAIL && touch "$log_directory/$1.failed"; }
    echo "$result $1: $(<"$log_directory/$1.time"), ended after $SECONDS s" | tee -a "$log_directory/summary"
}

# Waits for the started stages. Prints the output of those that have failed, and then exits.
finish_stages() {
    local marker
    wait
    compgen -G "$log_directory/*.failed" >/dev/null || return 0
    for marker in "$log_directory"/*.failed; do
        echo "Output of $(basename "$marker" .failed):"
        cat "${marker%.failed}.log"
    done
    cat "$log_directory/summary"
    exit 1
}

# Runs the stages `$@` at once, on all cores.
run_side_by_side() {
    local stage
    for stage; do run_stage "$stage" & done
    finish_stages
}

# Each argument is CORE_COUNT:STAGE,STAGE... The groups run at once on separate cores, and the stages of a group in order.
# With too few cores, all stages run in order.
run_on_own_cores() {
    local group stage cores required_count=0 first_index=0
    read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
    for group; do required_count=$((required_count + ${group%:*})); done
    for group; do
        local core_count=${group%:*} stages=${group#*:}
        (
            if ((${#cores[@]} >= required_count)); then
                local own_cores=${cores[*]:first_index:core_count}
                taskset -cp "${own_cores// /,}" "$BASHPID" >/dev/null
            fi
            for stage in ${stages//,/ }; do run_stage "$stage"; done
        ) &
        ((${#cores[@]} >= required_count)) || wait
        first_index=$((first_index + core_count))
    done
    finish_stages
}
