//! Checks the promises of trackmesh from outside.
//!
//! A case (`cases`) builds a `Plan`. `run` executes it with the `trackmesh` commands behind fault
//! proxies, and records a `History`. `judge` compares that with the promises.

mod cases;
mod history;
mod payload;
mod plan;
mod report;
mod run;
mod verify;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::{Arc, Mutex, RwLock};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::cases::Case;
use crate::run::Binaries;

/// A case that pins its processes holds this exclusively, and every other case shares it.
static CORES_LOCK: RwLock<()> = RwLock::new(());

/// Checks the promises of trackmesh on real processes, under load and faults
#[derive(Parser)]
struct Arguments {
    /// Cases to run; a trailing `*` matches any suffix [default: all]
    names: Vec<String>,
    /// The `trackmesh` executable [default: build it with Cargo]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Another `trackmesh` executable, which half of the relays and clients run
    #[arg(long)]
    other_binary: Option<PathBuf>,
    /// Determines topologies, edits, fault times and the processes that run --other-binary
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Cases to run at once [default: the available cores, from 4 to 12]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Print the names of the selected cases and exit
    #[arg(long)]
    list: bool,
    /// Keep the logs and histories of passing cases too
    #[arg(long)]
    keep_logs: bool,
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let cases = cases::select_cases(&arguments.names)?;
    if arguments.list {
        cases.iter().for_each(|case| println!("{}", case.name));
        return Ok(ExitCode::SUCCESS);
    }
    let find_binary = |path: PathBuf| {
        path.canonicalize().with_context(|| format!("cannot find the binary {}", path.display()))
    };
    let binaries = Binaries {
        main: find_binary(arguments.binary.clone().map_or_else(build_binary, Ok)?)?,
        other: arguments.other_binary.clone().map(find_binary).transpose()?,
    };
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;

    let job_count =
        arguments.jobs.map_or(thread::available_parallelism()?.get().clamp(4, 12), NonZeroUsize::get);
    let queue = Mutex::new(cases.iter());
    let take_case = || queue.lock().expect("`next` does not panic").next();
    let run_job = || {
        let failed_cases =
            std::iter::from_fn(take_case).filter(|case| !check_case(case, &binaries, &arguments));
        failed_cases.map(|case| case.name).collect::<Vec<_>>()
    };
    let failed_names: Vec<_> = thread::scope(|scope| {
        let jobs: Vec<_> = (0..job_count).map(|_| scope.spawn(run_job)).collect();
        jobs.into_iter().flat_map(|job| job.join().expect("a job does not panic")).collect()
    });

    println!(
        "{} of {} cases passed with seed {}",
        cases.len() - failed_names.len(),
        cases.len(),
        arguments.seed
    );
    if failed_names.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    println!("failed: {}", failed_names.join(" "));
    Ok(ExitCode::FAILURE)
}

/// Builds `trackmesh` in the profile of this executable, and so in the same directory.
fn build_binary() -> Result<PathBuf> {
    let status = Command::new(env!("CARGO"))
        .args(["build", "--package", "trackmesh-cli", "--bin", "trackmesh"])
        .args((!cfg!(debug_assertions)).then_some("--release"))
        .status()?;
    ensure!(status.success(), "`cargo build` failed: {status}");
    Ok(env::current_exe()?.with_file_name("trackmesh"))
}

/// Runs `case`, prints its result, and returns whether it passed.
fn check_case(case: &Case, binaries: &Binaries, arguments: &Arguments) -> bool {
    let mut lines = Vec::new();
    let has_passed = run_case(case, binaries, arguments, &mut lines).unwrap_or_else(|error| {
        lines.insert(0, format!("the run did not complete: {error:#}"));
        false
    });
    if !has_passed {
        let other_flag = binaries.other.as_ref().map(|path| format!(" --other-binary {}", path.display()));
        lines.push(format!(
            "repeat: cargo run --release -p trackmesh-promise-check -- --binary {}{} --seed {} {}",
            binaries.main.display(),
            other_flag.unwrap_or_default(),
            arguments.seed,
            case.name
        ));
    }
    println!("{} {}: {}", if has_passed { "pass" } else { "FAIL" }, case.name, lines.join("\n    "));
    has_passed
}

/// Runs and judges `case`, adds its report to `lines`, and returns whether it passed.
fn run_case(
    case: &Case,
    binaries: &Binaries,
    arguments: &Arguments,
    lines: &mut Vec<String>,
) -> Result<bool> {
    let mut plan = (case.build_plan)(&mut fastrand::Rng::with_seed(arguments.seed));
    if binaries.other.is_some() {
        // Many cases have the same topology, so the name varies their draws.
        let seed = BuildHasherDefault::<DefaultHasher>::new().hash_one((arguments.seed, case.name));
        plan.mix_binaries(&mut fastrand::Rng::with_seed(seed));
    }
    let plan = Arc::new(plan);
    let runs_alone = plan.shared_core_count.is_some();
    let _guards = (runs_alone.then(|| CORES_LOCK.write()), (!runs_alone).then(|| CORES_LOCK.read()));
    let output_directory = tempfile::TempDir::with_prefix(format!("promise-check-{}-", case.name))?.keep();
    let log_line = format!("logs: {}", output_directory.display());
    let history =
        run::run_plan(&plan, binaries, &output_directory).inspect_err(|_| lines.push(log_line.clone()))?;
    let violations = verify::judge_history(&plan, &history);
    lines.push(report::format_measurements(&plan, &history));
    lines.extend(report::summarize_violations(&violations));

    if violations.is_empty() && !arguments.keep_logs {
        fs::remove_dir_all(output_directory)?;
    } else {
        let violation_lines: String =
            violations.iter().map(|violation| report::format_violation(violation) + "\n").collect();
        fs::write(output_directory.join("violations.txt"), violation_lines)?;
        fs::write(output_directory.join("plan.json"), serde_json::to_vec(&*plan)?)?;
        fs::write(output_directory.join("history.json"), serde_json::to_vec(&history)?)?;
        lines.push(log_line);
    }
    Ok(violations.is_empty())
}
