// The replay: tablets by lag, links by load, and the smallest cut.

const NOT_RUNNING = -1, CUT_OFF = -2;
const CUT_COLOUR = "#d0009c", MARK_COLOUR = "#1d5fbf";
// Each band is the most that it holds, its colour and its name.
const LAG_BANDS = [ // in hundredths of a second
  [NOT_RUNNING, "#b4bac3", "down or paused"], [50, "#1a9c8a", "lag under 0.5 s"], [200, "#e3c000", "2 s"],
  [500, "#f07818", "5 s"], [Infinity, "#b3261e", "more"],
];
const LOAD_BANDS = [ // in tenths
  [2, "#cdd5df", "link under 30% busy"], [5, "#93b1d6", "60%"], [8, "#4a7fc4", "90%"], [9, "#142c66", "full"],
];
const bandOf = (bands, value) => bands.findIndex(band => value <= band[0]);

class SiteMap {
  constructor(canvas, caption, replay) {
    Object.assign(this, { canvas, caption, replay, zoom: 1, pan: [0, 0], pointed: -1, marked: [] });
    this.box = [Infinity, Infinity, -Infinity, -Infinity];
    let places;
    for (const frame of replay.frames) {
      for (const [x, y] of frame.places ?? []) {
        this.box = [Math.min(this.box[0], x), Math.min(this.box[1], y), Math.max(this.box[2], x), Math.max(this.box[3], y)];
      }
      places = frame.places ??= places;
    }
    canvas.onpointermove = canvas.onpointerdown = event => this.point(event);
    canvas.onpointerleave = event => {
      if (event.pointerType === "mouse") this.pointed = -1;
      this.draw();
    };
    canvas.ondblclick = event => this.zoomAt(event, event.shiftKey || this.zoom >= 27 ? 1 / this.zoom : 3);
  }

  nameOf(node) {
    return this.replay.names?.[node] ?? `node ${node}`;
  }

  show(frame) {
    this.frame = frame;
    this.draw();
  }

  zoomAt(event, factor) {
    const from = [event.offsetX - this.width / 2, event.offsetY - this.height / 2];
    this.zoom = Math.round(this.zoom * factor);
    this.pan = this.pan.map((pan, axis) => this.zoom === 1 ? 0 : (pan - from[axis]) * factor + from[axis]);
    this.draw();
  }

  point(event) {
    if (event.buttons && this.zoom > 1) this.pan = [this.pan[0] + event.movementX, this.pan[1] + event.movementY];
    let nearest = 12;
    this.pointed = -1;
    this.spots.forEach(([x, y], node) => {
      const distance = Math.hypot(x - event.offsetX, y - event.offsetY);
      if (distance < nearest) [nearest, this.pointed] = [distance, node];
    });
    this.draw();
  }

  // fit sizes the canvas to the site, and returns its pen.
  fit() {
    const [left, bottom, right, top] = this.box, margin = 60;
    const wide = Math.max(right - left, 1), high = Math.max(top - bottom, 1);
    this.width = this.canvas.clientWidth;
    this.height = Math.round(Math.min(Math.max(this.width * high / wide + margin, 220), 600));
    this.scale = this.zoom * Math.min((this.width - margin) / wide, (this.height - margin) / high);
    this.spots = this.frame.places.map(([x, y]) => [
      this.width / 2 + this.pan[0] + (x - (left + right) / 2) * this.scale,
      this.height / 2 + this.pan[1] - (y - (bottom + top) / 2) * this.scale,
    ]);
    this.radius = Math.min(Math.max(0.16 * this.scale * Math.sqrt(wide * Math.max(high, wide / 20) / this.spots.length), 1.3), 6);
    this.canvas.style.height = this.height + "px";
    [this.canvas.width, this.canvas.height] = [this.width * devicePixelRatio, this.height * devicePixelRatio];
    const pen = this.canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = "600 13px system-ui, sans-serif";
    return pen;
  }

  draw() {
    const pen = this.fit(), { frame, spots, radius } = this;
    const lines = (pairs, colour, width) => {
      Object.assign(pen, { strokeStyle: colour, lineWidth: width });
      for (const [a, b] of pairs) { // one long path with many crossings is far slower to fill
        pen.beginPath();
        pen.moveTo(...spots[a]);
        pen.lineTo(...spots[b]);
        pen.stroke();
      }
    };
    const label = (text, x, y, colour) => {
      Object.assign(pen, { strokeStyle: "#fff", lineWidth: 4, lineJoin: "round", fillStyle: colour });
      pen.strokeText(text, x, y);
      pen.fillText(text, x, y);
    };
    LOAD_BANDS.forEach(([, colour], band) => lines(
      this.replay.pairs.filter((_, i) => frame.loads[i] > " " && bandOf(LOAD_BANDS, +frame.loads[i]) === band), colour, Math.max(radius / 3, 0.6)));
    // Those that are furthest behind go on top.
    LAG_BANDS.forEach(([, colour], band) => frame.lags.forEach((lag, node) => {
      if (bandOf(LAG_BANDS, lag) !== band) return;
      pen.beginPath();
      pen.arc(...spots[node], radius, 0, 2 * Math.PI);
      pen.fillStyle = lag === CUT_OFF ? "#000" : colour;
      pen.fill();
    }));
    pen.globalAlpha = 0.8;
    lines(frame.cut, CUT_COLOUR, 4);
    pen.globalAlpha = 1;
    Object.assign(pen, { strokeStyle: CUT_COLOUR, lineWidth: 1.5 });
    for (const [a, b] of frame.cut) { // a ring, since in a crowd the link itself is a few pixels long
      pen.beginPath();
      pen.arc((spots[a][0] + spots[b][0]) / 2, (spots[a][1] + spots[b][1]) / 2, 11, 0, 2 * Math.PI);
      pen.stroke();
    }
    const [x, y] = spots[frame.post];
    Object.assign(pen, { strokeStyle: "#000", lineWidth: 2.5 });
    pen.strokeRect(x - 7, y - 7, 14, 14);
    const taken = [];
    const name = (node, text, always) => { // in the first corner where it covers no other name
      const [x, y] = spots[node], wide = pen.measureText(text).width;
      const corners = [[x + 12, y - 8], [x - 12 - wide, y - 8], [x + 12, y + 18], [x - 12 - wide, y + 18]]
        .filter(([x, y]) => x >= 0 && x + wide <= this.width && y >= 12 && y <= this.height);
      const free = corners.find(([x, y]) => taken.every(([left, right, line]) => x > right || x + wide < left || Math.abs(y - line) > 14));
      const corner = free ?? (always && corners[0]);
      if (!corner) return;
      taken.push([corner[0], corner[0] + wide, corner[1]]);
      label(text, ...corner, "#000");
    };
    if (this.pointed >= 0) {
      const lag = frame.lags[this.pointed];
      const state = lag === NOT_RUNNING ? "down or paused" : lag === CUT_OFF ? "cut off" : this.pointed === frame.post ? "the post" : `lag ${lag / 100} s`;
      name(this.pointed, `${this.nameOf(this.pointed)}: ${state}`, true);
    }
    const postName = this.replay.names?.[frame.post] ?? "post", named = new Set([this.pointed, frame.post]);
    if (this.pointed !== frame.post) name(frame.post, /post/i.test(postName) ? postName : postName + " (post)", true);
    for (const node of this.marked) {
      Object.assign(pen, { strokeStyle: MARK_COLOUR, lineWidth: 2.5 });
      pen.beginPath();
      pen.arc(...spots[node], radius + 5, 0, 2 * Math.PI);
      pen.stroke();
    }
    for (const node of [...this.marked, ...frame.cut.slice(0, 8).flatMap(([a, b]) => [a, b])]) {
      if (!named.has(node)) name(node, this.nameOf(node));
      named.add(node);
    }
    if (this.replay.metres) {
      const metres = 10 ** Math.floor(Math.log10(200 / this.scale));
      pen.fillRect(14, this.height - 12, metres * this.scale, 2);
      label(metres >= 1000 ? metres / 1000 + " km" : metres + " m", 14, this.height - 17, "#000");
    }
    this.caption.textContent = this.describe();
  }

  describe() {
    const { cut, cutPPS, beyond, post } = this.frame, end = node => this.replay.names?.[node] ?? node;
    const lags = this.frame.lags.map((lag, node) => node === post ? 0 : lag);
    const links = cut.slice(0, 8).map(([a, b, pps]) => `${end(a)}–${end(b)} (${pps})`).join(", ") + (cut.length > 8 ? ", …" : "");
    const worst = lags.reduce((most, lag) => Math.max(most, lag), 0);
    const behind = worst ? ` Furthest behind${lags.includes(CUT_OFF) ? " of those in reach" : ""}: ${this.nameOf(lags.indexOf(worst))}, by ${worst / 100} s.` : "";
    const mesh = cut.length ? `Smallest cut: ${cutPPS} packets/s over ${links}, with ${beyond} node${beyond > 1 ? "s" : ""} beyond it.${behind}`
      : "The post is down, or holds no link.";
    const absent = (state, label) => {
      const names = lags.flatMap((lag, node) => lag === state ? [this.nameOf(node)] : []);
      return names.length ? ` ${label}: ${names.slice(0, 8).join(", ")}${names.length > 8 ? ` and ${names.length - 8} more` : ""}.` : "";
    };
    return mesh + absent(CUT_OFF, "Cut off, and getting nothing new") + absent(NOT_RUNNING, "Down or paused");
  }
}

function drawLegend(legend, metres) {
  const key = (colour, name, kind) => {
    const entry = document.createElement("span"), swatch = document.createElement("i");
    entry.className = kind;
    swatch.style.background = colour;
    entry.append(swatch, name);
    legend.append(entry, " ");
  };
  [...LAG_BANDS.slice(1), LAG_BANDS[0], [CUT_OFF, "#000", "cut off"]].forEach(([, colour, name]) => key(colour, name, ""));
  [...LOAD_BANDS, [0, CUT_COLOUR, "smallest cut"]].forEach(([, colour, name]) => key(colour, name, "link"));
  key(MARK_COLOUR, "named above", "ring");
  legend.append(document.createElement("br"), "Double-click to zoom in, with Shift to zoom out.",
    metres ? "" : " This scenario has no positions, so distance on the map follows hops.");
}
