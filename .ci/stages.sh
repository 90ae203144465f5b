# Runs the stages of `.ci/run`. A stage is a function. Each runner ends the script if one of its stages has failed.

log_directory=target/ci
rm -rf "$log_directory"
mkdir -p "$log_directory"

# Runs the stage `$1`, and prints its result and its times.
run_stage() {
    local TIMEFORMAT='%0R s, CPU %0U + %0S s' result=FAIL status
    # Bash ignores `set -e` inside a condition, so the status is read afterwards.
    set +e
    { time { (set -e; "$1") </dev/null >"$log_directory/$1.log" 2>&1; }; } 2>"$log_directory/$1.time"
    status=$?
    set -e
    ((status != 0)) || { result=pass && touch "$log_directory/$1.passed"; }
    echo "$result $1: $(<"$log_directory/$1.time"), ended after $SECONDS s" | tee -a "$log_directory/summary"
}

# Waits for the stages `$@`. Prints the output of those that have failed or have not run, and then exits.
finish_stages() {
    local stage has_failed=0
    wait
    for stage; do
        [[ -e $log_directory/$stage.passed ]] && continue
        has_failed=1
        echo "Stage $stage has not passed. Its output:"
        cat "$log_directory/$stage.log" || true
    done
    ((has_failed)) || return 0
    cat "$log_directory/summary"
    exit 1
}

# Runs the stages `$@` at once, on all cores.
run_side_by_side() {
    local stage
    for stage; do run_stage "$stage" & done
    finish_stages "$@"
}

# Each argument is CORE_COUNT:STAGE,STAGE... The groups run at once on separate cores, and the stages of a group in order.
# With too few cores, all stages run in order.
run_on_own_cores() {
    local group stage cores all_stages=() required_count=0 first_index=0
    read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
    for group; do required_count=$((required_count + ${group%:*})); done
    for group; do
        local core_count=${group%:*} stages
        IFS=, read -ra stages <<<"${group#*:}"
        all_stages+=("${stages[@]}")
        (
            if ((${#cores[@]} >= required_count)); then
                local own_cores=${cores[*]:first_index:core_count}
                taskset -cp "${own_cores// /,}" "$BASHPID" >/dev/null
            fi
            for stage in "${stages[@]}"; do run_stage "$stage"; done
        ) &
        ((${#cores[@]} >= required_count)) || wait
        first_index=$((first_index + core_count))
    done
    finish_stages "${all_stages[@]}"
}
