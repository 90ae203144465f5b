//! Summarises the samples of all rounds as Markdown tables, and plots the load sweep.

use std::path::Path;

use anyhow::{Context, Result};
use indexmap::{IndexMap, IndexSet};
use plotters::prelude::*;

use crate::experiments::{CAPACITY_METRIC, SWEEP_PREFIX};

/// The only metrics for which a higher value is better.
const THROUGHPUT_METRICS: [&str; 2] = ["kframes_per_s", CAPACITY_METRIC];
/// The top of the plot, where a p99 that is longer, or infinite because of loss, is drawn.
const MAX_PLOTTED_MS: f64 = 10_000.0;
const LINE_COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167)];

/// One figure of one round: a row of the CSV file.
#[derive(serde::Deserialize, serde::Serialize)]
pub struct Sample {
    pub case: String,
    pub system: String,
    pub metric: String,
    pub value: f64,
}

/// Sorted values, by case, system and metric.
type Results<'a> = IndexMap<&'a str, IndexMap<&'a str, IndexMap<&'a str, Vec<f64>>>>;

fn group_samples(samples: &[Sample]) -> Results<'_> {
    let mut results = Results::new();
    for Sample { case, system, metric, value } in samples {
        let values = results.entry(case).or_default().entry(system).or_default().entry(metric).or_default();
        values.push(*value);
        values.sort_by(f64::total_cmp);
    }
    results
}

fn get_median(sorted_values: &[f64]) -> f64 {
    sorted_values[sorted_values.len() / 2]
}

/// Formats `value` with three significant digits, or as an integer if it is one or has more digits.
pub fn format_value(value: f64) -> String {
    let decimal_count = if value.fract() == 0.0 { 0 } else { (2.0 - value.abs().log10().floor()) as usize };
    format!("{value:.decimal_count$}")
}

/// Prints one table for each case. A cell is the median, then the worst round if that differs.
pub fn print_tables(samples: &[Sample]) {
    for (case, systems) in group_samples(samples) {
        let metrics: IndexSet<&str> = systems.values().flat_map(IndexMap::keys).copied().collect();
        println!("\n| {case} | {} |", Vec::from_iter(metrics.clone()).join(" | "));
        println!("|{}", "-|".repeat(metrics.len() + 1));
        for (system, values) in systems {
            let cells =
                metrics.iter().map(|metric| values.get(metric).map(|values| format_cell(metric, values)));
            println!(
                "| {system} | {} |",
                cells.map(Option::unwrap_or_default).collect::<Vec<_>>().join(" | ")
            );
        }
    }
}

fn format_cell(metric: &str, sorted_values: &[f64]) -> String {
    let worst_index = if THROUGHPUT_METRICS.contains(&metric) { 0 } else { sorted_values.len() - 1 };
    let (median, worst) = (format_value(get_median(sorted_values)), format_value(sorted_values[worst_index]));
    if median == worst { median } else { format!("{median} ({worst})") }
}

/// Draws the median p99 delivery time of each system against the load, as SVG.
pub fn plot_sweep(samples: &[Sample], output_path: &Path) -> Result<()> {
    let mut lines = IndexMap::<&str, Vec<(f64, f64)>>::new();
    for (case, systems) in group_samples(samples) {
        let Some(frame_rate) = case.strip_prefix(SWEEP_PREFIX) else { continue };
        for (system, metrics) in systems {
            let p99_ms =
                metrics.get("p99_ms").with_context(|| format!("{case} of {system} has no `p99_ms`"))?;
            lines
                .entry(system)
                .or_default()
                .push((frame_rate.parse()?, get_median(p99_ms).min(MAX_PLOTTED_MS)));
        }
    }
    let (_, first_line) = lines.first().context("the samples include no sweep")?;
    let frame_rates: Vec<f64> = first_line.iter().map(|point| point.0).collect();
    let x_range = (frame_rates[0] * 0.85..frame_rates[frame_rates.len() - 1] * 1.2).log_scale();

    let canvas = SVGBackend::new(output_path, (820, 480)).into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .caption(
            "p99 delivery against load (at 10,000 ms: over 1% of frames never arrived)",
            ("sans-serif", 20),
        )
        .margin(16)
        .x_label_area_size(48)
        .y_label_area_size(70)
        .build_cartesian_2d(x_range.with_key_points(frame_rates), (1.0..MAX_PLOTTED_MS * 1.3).log_scale())?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .label_style(("sans-serif", 16))
        .x_desc("frames to deliver per second (200 B, 8 subscribers)")
        .y_desc("p99 delivery (ms)")
        .x_label_formatter(&|rate| format!("{}k", rate / 1e3))
        .y_label_formatter(&|milliseconds| format!("{milliseconds:.0}"))
        .draw()?;
    for ((system, points), colour) in lines.into_iter().zip(LINE_COLOURS) {
        let style = colour.filled().stroke_width(2);
        let series = chart.draw_series(LineSeries::new(points, style).point_size(4))?;
        series.label(system).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).label_font(("sans-serif", 16));
    legend.background_style(WHITE).border_style(BLACK).draw()?;
    Ok(canvas.present()?)
}
