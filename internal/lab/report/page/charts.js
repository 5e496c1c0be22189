// The rate and delay charts. They share a cursor, and mark the time that the map shows.

function drawCharts(charts, shownSecond, onPick) {
  const backdrop = plot => {
    const pen = plot.ctx, { left, top, width, height } = plot.bbox, x = at => plot.valToPos(at, "x", true);
    const rule = (at, colour, dash) => {
      Object.assign(pen, { strokeStyle: colour, lineWidth: devicePixelRatio });
      pen.setLineDash(dash);
      pen.beginPath();
      pen.moveTo(x(at), top);
      pen.lineTo(x(at), top + height);
      pen.stroke();
    };
    pen.save();
    pen.beginPath();
    pen.rect(left, top, width, height);
    pen.clip();
    pen.fillStyle = "#1a9c8a14";
    for (const [from, to] of charts.judged ?? []) pen.fillRect(x(from), top, x(to) - x(from), height);
    charts.events.forEach(event => rule(event.at, "#7d8796", [2, 4]));
    rule(shownSecond(), "#000", []);
    pen.restore();
  };
  const timeText = (_, at) => at == null ? "–" : [at + " s",
    ...new Set(charts.events.filter(event => Math.abs(event.at - at) <= 1).map(event => event.text))].slice(0, 4).join(", ");

  const chart = (id, height, unit, lines) => {
    const holder = document.getElementById(id);
    const plot = new uPlot({
      width: holder.clientWidth, height,
      cursor: { sync: { key: "run" }, y: false },
      scales: { x: { time: false }, y: { range: (_, least, most) => [0, 1.08 * most || 1] } },
      axes: [{ values: (_, ticks) => ticks.map(at => at + " s") }, { label: unit }],
      series: [{ label: "time", value: timeText },
        ...lines.map(([label, , stroke, more]) => ({ label, stroke, width: 1.6, points: { show: false }, ...more }))],
      hooks: { drawClear: [backdrop] },
    }, [charts.time, ...lines.map(line => line[1])], holder);
    plot.over.onclick = () => onPick(plot.posToVal(plot.cursor.left, "x"));
    addEventListener("resize", () => plot.setSize({ width: holder.clientWidth, height }));
    return plot;
  };
  return [
    chart("rate", 300, "packets/s", [
      ["bound", charts.bound, "#7d8796", { dash: [2, 3] }],
      ["cut", charts.cut, CUT_COLOUR],
      ["offered", charts.offered.map(pps => pps < 0 ? null : pps), "#1c2430", { dash: [7, 5] }],
      ["accepted", charts.accepted, "#f07818"],
      ["worst tablet", charts.worst, "#1d5fbf", { width: 2.2 }],
    ]),
    chart("delay", 220, "seconds", [
      ["mean tablet", charts.meanLag, "#1a9c8a"],
      ["worst tablet", charts.worstLag, "#1d5fbf", { width: 2.2 }],
    ]),
  ];
}
