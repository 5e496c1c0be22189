// The sound of an order. It is a loop, so that it goes on while a hidden page's timers are held back.
import {find} from "./lists.js";

const audio = new AudioContext(), loopSeconds = 2.5, toneSeconds = 0.22, tones = [880, 1175, 880, 1175];
const signal = audio.createBuffer(1, loopSeconds * audio.sampleRate, audio.sampleRate), samples = signal.getChannelData(0);
for (let i = 0; i < Math.floor(tones.length * toneSeconds * audio.sampleRate); i++) {
  const seconds = i / audio.sampleRate, tone = seconds / toneSeconds;
  samples[i] = 0.8 * Math.min(1, 8 * Math.sin(Math.PI * (tone % 1))) * Math.sin(2 * Math.PI * tones[Math.floor(tone)] * seconds);
}

/** @type {AudioBufferSourceNode | undefined} */
let playing;

export const isSounding = () => !!playing && audio.state === "running";

/** @param {boolean} wanted */
export function sound(wanted) {
  if (wanted && !playing) {
    playing = new AudioBufferSourceNode(audio, {buffer: signal, loop: true});
    playing.connect(audio.destination);
    playing.start();
  } else if (!wanted && playing) {
    playing.stop();
    playing = undefined;
  }
}

// A browser keeps a page silent until it has been touched.
const sayIfMuted = () => find("p", "#muted").hidden = audio.state === "running";
audio.onstatechange = sayIfMuted;
sayIfMuted();
for (const input of ["click", "touchend", "keydown"]) addEventListener(input, () => audio.resume(), true);
