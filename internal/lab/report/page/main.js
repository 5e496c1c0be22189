// Unpacks the run, and ties the slider, the map and the charts to one time.

const FRAME_MILLIS = 150;

async function unpack(text) {
  const bytes = Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), letter => letter.charCodeAt(0));
  return new Response(new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"))).json();
}

unpack(document.body.dataset.run).then(({ charts, replay, opensAt }) => {
  const [canvas, caption, legend, slider, play, now] =
    ["map", "caption", "legend", "frame", "play", "now"].map(id => document.getElementById(id));
  const frames = replay.frames, map = new SiteMap(canvas, caption, replay);
  const show = index => {
    slider.value = index;
    now.textContent = frames[slider.value].second + " s";
    map.show(frames[slider.value]);
    plots.forEach(plot => plot.redraw(false));
  };
  const showSecond = at => show(Math.round(at / (frames[1]?.second ?? 1)));
  slider.max = frames.length - 1;
  const plots = drawCharts(charts, () => frames[slider.value].second, showSecond);

  let timer;
  const atEnd = () => slider.value === slider.max;
  const setPlaying = playing => {
    clearInterval(timer);
    timer = playing && setInterval(() => atEnd() ? setPlaying(false) : show(+slider.value + 1), FRAME_MILLIS);
    play.textContent = playing ? "Pause" : "Play";
  };
  play.onclick = () => {
    if (!timer && atEnd()) show(0);
    setPlaying(!timer);
  };
  slider.oninput = () => show(slider.value);
  addEventListener("resize", () => map.draw());
  drawLegend(legend, replay.metres);

  const nodeOf = mention => +mention.dataset.node, isNode = mention => nodeOf(mention) < frames[0].lags.length;
  map.marked = [...document.querySelectorAll(".finding [data-node]")].filter(isNode).map(nodeOf);
  for (const at of new Set([...document.querySelectorAll("[data-at]")].map(mention => +mention.dataset.at))) {
    const tick = document.createElement("i");
    tick.style.left = `calc(8px + (100% - 16px) * ${Math.min(at / frames.at(-1).second, 1)})`;
    document.getElementById("track").append(tick);
  }
  for (const mention of document.querySelectorAll(".mention")) mention.onclick = () => {
    const sentence = mention.closest(".finding, tr");
    const [tablet, moment] = ["[data-node]", "[data-at]"].map(kind => mention.matches(kind) ? mention : sentence.querySelector(kind));
    if (tablet && isNode(tablet)) map.pointed = nodeOf(tablet);
    setPlaying(false);
    showSecond(moment ? +moment.dataset.at : frames[slider.value].second);
    canvas.scrollIntoView({ block: "nearest" });
  };
  showSecond(opensAt);
});
