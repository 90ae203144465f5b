#!/usr/bin/env python3
"""Plots a hub's viewers against its cores, as SVG on stdout.

Usage: plot_scaling.py docs/images/hub-scaling.csv > docs/images/hub-scaling.svg

Each row of the CSV file is one search, with the columns `series`, `cores` and `viewers`. A line joins the medians.
"""

import csv
import math
import statistics
import sys

WIDTH, HEIGHT = 760, 460
LEFT, RIGHT, TOP, BOTTOM = 90, 730, 50, 400
CORE_TICKS = [1, 2, 4, 8, 16]
VIEWER_TICKS = [300, 1_000, 3_000, 10_000, 30_000, 100_000, 300_000]
COLOURS = ["#0072b2", "#e69f00", "#777777", "#009e73"]


def scale_logarithmically(value, ticks, start, end):
    return round(start + (end - start) * math.log(value / ticks[0], ticks[-1] / ticks[0]), 1)


def locate_point(core_count, viewer_count):
    x = scale_logarithmically(core_count, CORE_TICKS, LEFT, RIGHT)
    return x, scale_logarithmically(viewer_count, VIEWER_TICKS, BOTTOM, TOP)


def format_text(x, y, text, anchor="middle", colour="black"):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{text}</text>'


def read_series(path):
    """Returns the viewers of each search, by series and number of cores."""
    series = {}
    with open(path, newline="") as file:
        for row in csv.DictReader(file):
            series.setdefault(row["series"], {}).setdefault(int(row["cores"]), []).append(int(row["viewers"]))
    return series


def draw_axes():
    yield format_text(WIDTH / 2, 28, "Viewers of small frames on one hub with 400 sessions")
    yield format_text((LEFT + RIGHT) / 2, BOTTOM + 46, "cores")
    for core_count in CORE_TICKS:
        x, _ = locate_point(core_count, VIEWER_TICKS[0])
        yield f'<path d="M{x} {TOP}V{BOTTOM}" stroke="#dddddd"/>'
        yield format_text(x, BOTTOM + 22, core_count)
    for viewer_count in VIEWER_TICKS:
        _, y = locate_point(CORE_TICKS[0], viewer_count)
        yield f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#dddddd"/>'
        yield format_text(LEFT - 10, y + 5, f"{viewer_count:,}", "end")


def draw_series(index, name, searches):
    colour = COLOURS[index % len(COLOURS)]
    medians = [locate_point(cores, statistics.median(viewers)) for cores, viewers in sorted(searches.items())]
    points = " ".join(f"{x},{y}" for x, y in medians)
    yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>'
    for core_count, viewer_counts in searches.items():
        for viewer_count in viewer_counts:
            x, y = locate_point(core_count, viewer_count)
            yield f'<circle cx="{x}" cy="{y}" r="4" fill="{colour}"/>'
    yield format_text(LEFT + 12, TOP + 20 * (index + 1), name, "start", colour)


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif">')
    print(f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>')
    print(*draw_axes(), sep="\n")
    for index, (name, searches) in enumerate(read_series(sys.argv[1]).items()):
        print(*draw_series(index, name, searches), sep="\n")
    print("</svg>")


if __name__ == "__main__":
    main()
