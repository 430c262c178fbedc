// Recording a voice note, with the browser's own Opus.

import { attempt, find, make } from "./dom.js";
import { minutes } from "./format.js";
import { t } from "./language.js";
import { RECORDING, playButton } from "./voice.js";

/** With its container, 30 s then fit into one part of 32 kB. */
const BITS_A_SECOND = 7500;
const SECONDS_MAX = 300;
/** Ogg adds the fewest bytes. An older Safari has none of them, and records AAC. */
const TYPES = ["audio/ogg;codecs=opus", "audio/webm;codecs=opus", "audio/mp4;codecs=opus"];

const [dialog, elapsed] = [find("dialog", "recording"), find("p", "recorded")];
let isBusy = false;

/**
 * Records until the worker stops it. Only "Cancel" throws that away: a call or a dark screen just ends it.
 * @returns {Promise<File | undefined>}
 */
export async function record() {
  if (isBusy) return undefined;
  isBusy = true;
  let microphone;
  try {
    microphone = await navigator.mediaDevices.getUserMedia({ audio: { channelCount: 1 } }).catch(() => {
      throw new Error(t("The microphone cannot be used. Allow it for this site in the browser’s settings."));
    });
    return await recordFrom(microphone);
  } finally {
    microphone?.getTracks().forEach((track) => track.stop());
    isBusy = false;
  }
}

/** @param {MediaStream} microphone */
async function recordFrom(microphone) {
  const mimeType = TYPES.find((type) => MediaRecorder.isTypeSupported(type));
  // At a constant rate, the size does not depend on what is said.
  const options = { mimeType, audioBitsPerSecond: BITS_A_SECOND, audioBitrateMode: "constant" };
  const recorder = new MediaRecorder(microphone, options);
  /** @type {Promise<BlobEvent>} */
  const ended = new Promise((resolve) => (recorder.ondataavailable = resolve));
  recorder.start();
  const began = performance.now();
  const tick = () => {
    const seconds = (performance.now() - began) / 1000;
    elapsed.textContent = minutes(seconds);
    if (seconds >= SECONDS_MAX || document.hidden) recorder.stop();
  };
  const timer = setInterval(tick, 250);
  tick();
  let isCancelled = false;
  find("button", "cancel-recording").onclick = () => {
    isCancelled = true;
    recorder.stop();
  };
  find("button", "stop-recording").onclick = dialog.oncancel = () => recorder.stop();
  dialog.showModal();
  const { data } = await ended;
  clearInterval(timer);
  dialog.close();
  return isCancelled || data.size === 0 ? undefined : new File([data], RECORDING);
}

/**
 * Lets an order be spoken, beside the words in `box` or in their place.
 * @param {HTMLTextAreaElement} box
 * @returns {() => Promise<number[] | null>} Gives the recording as the core takes it.
 */
export function offerSpeech(box) {
  /** @type {File | undefined} */
  let spoken;
  const place = make("div", { className: "spoken" });
  const speak = attempt(async () => show((await record()) ?? spoken));
  /** @param {File} [recording] */
  function show(recording) {
    [spoken, box.required] = [recording, !recording];
    const remove = make("button", { type: "button", onclick: () => show() }, t("Remove"));
    const start = make("button", { type: "button", onclick: speak }, t("Speak it"));
    place.replaceChildren(...(recording ? [playButton(recording, async () => recording), remove] : [start]));
  }
  show();
  box.parentElement?.after(place);
  box.closest("dialog")?.addEventListener("close", () => show());
  return async () => (spoken ? [...new Uint8Array(await spoken.arrayBuffer())] : null);
}
