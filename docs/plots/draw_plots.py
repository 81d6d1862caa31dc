#!/usr/bin/env python3
"""Draws the plots of docs/performance.md from the CSV files in this directory. Requires matplotlib."""

import csv
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import StrMethodFormatter

DIRECTORY = Path(__file__).parent
SLACK_MS = 25
TARGET_PERCENT = 99
CUT_SECOND = 5
HEAL_SECOND = 35


def read_columns(file_name: str) -> dict[str, list[float]]:
    with (DIRECTORY / file_name).open() as file:
        rows = list(csv.DictReader(file))
    return {name: [float(row[name]) for row in rows] for name in rows[0]}


def create_figure(title: str, x_label: str, x_values: list[float], percents: list[float]) -> tuple[Figure, Axes]:
    """Returns a figure with percents in its lower panel, and the empty upper panel for latencies."""
    figure = Figure(figsize=(9, 5.5), layout="constrained")
    latency_axes, budget_axes = figure.subplots(2, sharex=True, height_ratios=[2, 1])
    latency_axes.set(title=title, yscale="log", ylabel="Latency, ms")
    budget_axes.set(xlabel=x_label, ylabel="In budget, %")
    budget_axes.plot(x_values, percents, ".-", color="black")
    budget_axes.axhline(TARGET_PERCENT, color="gray", linestyle=":")
    for axis in (latency_axes.yaxis, budget_axes.xaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    for axes in figure.axes:
        axes.grid(alpha=0.3)
    return figure, latency_axes


def draw_load_plot() -> None:
    columns = read_columns("load.csv")
    rates = columns["rate"]
    figure, axes = create_figure(
        "mail: latency at the home against load", "Transactions a second", rates, columns["within_budget_percent"]
    )
    for prefix, label, color in (("write_overhead", "Write, less Q", "C1"), ("read", "Current read", "C0")):
        for percentile, style in (("p99", ".--"), ("p50", ".-")):
            axes.plot(rates, columns[f"{prefix}_{percentile}_ms"], style, color=color, label=f"{label}, {percentile}")
    axes.axhline(SLACK_MS, color="gray", linestyle=":", label="Budget")
    axes.legend(loc="upper left")
    figure.savefig(DIRECTORY / "load.png")


def draw_site_failure_plot(rate: int, catch_up_seconds: int) -> None:
    columns = read_columns(f"site-failure-{rate}.csv")
    seconds = columns["second"]
    figure, axes = create_figure(
        f"mail at {rate:,} a second through a site failure", "Seconds", seconds, columns["within_budget_percent"]
    )
    for percentile in ("p99", "p50"):
        axes.plot(seconds, columns[f"{percentile}_ms"], label=percentile)
    for panel in figure.axes:
        panel.axvspan(CUT_SECOND, HEAL_SECOND, color="C3", alpha=0.1, label="Site c is cut off")
        panel.axvspan(HEAL_SECOND, HEAL_SECOND + catch_up_seconds, color="C2", alpha=0.1, label="It catches up")
    axes.legend(loc="upper right")
    figure.savefig(DIRECTORY / f"site-failure-{rate}.png")


if __name__ == "__main__":
    draw_load_plot()
    draw_site_failure_plot(rate=65_000, catch_up_seconds=12)
    draw_site_failure_plot(rate=104_000, catch_up_seconds=19)
