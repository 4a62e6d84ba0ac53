"""Draws each plot in docs/figures from the CSV file of the same name."""

import csv
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

FIGURE_DIRECTORY = Path(__file__).parent.parent / "docs" / "figures"

Runs = list[tuple[float, float]]


@dataclass
class Plot:
    """A CSV file with one row for each run. Runs with the same `parameter` form one point."""

    name: str
    title: str
    series_column: str
    x_column: str
    x_label: str
    y_column: str
    y_label: str


PLOTS = [
    Plot(
        name="recall-throughput",
        title="The index alone: 3 M x 128-d, one thread",
        series_column="system",
        x_column="recall",
        x_label="Recall at k = 10",
        y_column="queries_per_s",
        y_label="Queries/s",
    ),
    Plot(
        name="latency-load",
        title="Three nodes of 4 cores: 3 M x 128-d, open loop",
        series_column="series",
        x_column="parameter",
        x_label="Queries/s",
        y_column="latency_ms",
        y_label="Latency, ms",
    ),
]


def read_series(plot: Plot) -> dict[str, dict[str, Runs]]:
    """Returns the x and y of each run, by series and parameter."""
    series: dict[str, dict[str, Runs]] = defaultdict(lambda: defaultdict(list))
    with (FIGURE_DIRECTORY / f"{plot.name}.csv").open(newline="") as file:
        for row in csv.DictReader(file):
            run = (float(row[plot.x_column]), float(row[plot.y_column]))
            series[row[plot.series_column]][row["parameter"]].append(run)
    return series


def draw_series(axes: Axes, label: str, points: list[Runs]) -> None:
    """Draws a line through the medians, and a band from the least to the greatest y."""
    columns = sorted((median(x for x, _ in runs), [y for _, y in runs]) for runs in points)
    x_values, y_values = [x for x, _ in columns], [y for _, y in columns]
    (line,) = axes.plot(x_values, [median(y) for y in y_values], marker="o", label=label)
    minima, maxima = [min(y) for y in y_values], [max(y) for y in y_values]
    axes.fill_between(x_values, minima, maxima, color=line.get_color(), alpha=0.2, linewidth=0)


def save_plot(plot: Plot) -> None:
    """Writes the PNG file of `plot`."""
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.add_subplot(title=plot.title, xlabel=plot.x_label, ylabel=plot.y_label)
    for label, points in read_series(plot).items():
        draw_series(axes, label, list(points.values()))
    axes.set_yscale("log")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter("{x:,g}")
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(FIGURE_DIRECTORY / f"{plot.name}.png")


if __name__ == "__main__":
    for definition in PLOTS:
        save_plot(definition)
