#!/usr/bin/env python3
"""Plots light latency over time as an SVG image, with a panel for each file of `bench slowdown --samples`.

Usage: plot.py TITLE=SAMPLES_FILE... > image.svg
"""
import itertools, math, sys

WIDTH, LEFT, PANEL_HEIGHT, PLOT_HEIGHT = 860, 70, 190, 140
MIN_MILLIS, DECADE_COUNT, BUCKET_NANOS = 0.1, 5, 2_000_000_000
SERIES = [("p50", 0.5, "#1f6fb2"), ("p99", 0.99, "#c8442c")]


def draw_text(x, y, text, attributes=""):
    print(f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{text}</text>')


def draw_panel(title, path, top):
    rows = [[int(value) for value in line.split("\t")[1:4]] for line in open(path).read().splitlines()[1:]]
    start, end = rows[0][1], rows[-1][1]
    get_x = lambda nanos: LEFT + (WIDTH - LEFT - 15) * (nanos - start) / (end - start)
    get_y = lambda millis: top + PLOT_HEIGHT * (1 - math.log10(millis / MIN_MILLIS) / DECADE_COUNT)
    draw_text(LEFT, top - 8, title, 'font-weight="bold"')
    for client_count, phase in itertools.groupby(rows, key=lambda row: row[0]):
        times = [get_x(row[1]) for row in phase]
        if client_count > 0:
            print(f'<rect x="{times[0]:.0f}" y="{top}" width="{times[-1] - times[0]:.0f}" height="{PLOT_HEIGHT}" fill="#f3ead6"/>')
            draw_text(times[0] + 5, top + 14, f"{client_count} heavy clients")
    for decade in range(DECADE_COUNT + 1):
        millis = MIN_MILLIS * 10**decade
        print(f'<path d="M{LEFT} {get_y(millis):.0f}H{WIDTH - 15}" stroke="#ccc"/>')
        draw_text(LEFT - 6, get_y(millis) + 4, f"{millis:g} ms", 'text-anchor="end"')
    for seconds in range(0, (end - start) // 10**9, 20):
        draw_text(get_x(start + seconds * 10**9), top + PLOT_HEIGHT + 15, f"{seconds} s", 'text-anchor="middle"')
    buckets = [list(bucket) for _, bucket in itertools.groupby(rows, key=lambda row: (row[1] - start) // BUCKET_NANOS)]
    for index, (name, quantile, color) in enumerate(SERIES):
        points = []
        for bucket in buckets:
            latencies = sorted(row[2] for row in bucket if row[2] > 0)
            points.append(f"{get_x(bucket[len(bucket) // 2][1]):.0f},{get_y(latencies[int(quantile * len(latencies))] / 1e6):.0f}")
        print(f'<polyline points="{" ".join(points)}" fill="none" stroke="{color}" stroke-width="2"/>')
        draw_text(WIDTH - 80 + 35 * index, top - 8, name, f'fill="{color}"')


panels = [argument.split("=", 1) for argument in sys.argv[1:]]
print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{PANEL_HEIGHT * len(panels) + 5}" font-family="sans-serif" font-size="12">')
print('<rect width="100%" height="100%" fill="white"/>')
for panel_index, (panel_title, samples_path) in enumerate(panels):
    draw_panel(panel_title, samples_path, 28 + PANEL_HEIGHT * panel_index)
print("</svg>")
