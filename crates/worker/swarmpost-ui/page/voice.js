// Playing voice notes. One plays at a time, and only when asked: a sound can give a worker away.

import { attempt, make } from "./dom.js";
import { t } from "./language.js";

/** The name of a recording until the core has made a voice note of it. */
export const RECORDING = "voice-recording";
const NOTE = /^voice-note\.(webm|ogg|m4a)$/;
/** Safari must be told. */
const TYPES = Object.entries({ "audio/ogg": /^OggS/, "audio/mp4": /^.{4}ftyp/s, "audio/webm": /^/ });

const player = make("audio", { controls: true, className: "voice" });
/**
 * What the player has, and the button whose place it has taken.
 * @type {{id: unknown, button: HTMLElement} | undefined}
 */
let playing;

export const isVoice = (/** @type {string | null | undefined} */ name) => name === RECORDING || NOTE.test(name ?? "");

/** A file's name as the page shows it. */
export const fileTitle = (/** @type {string} */ name) => (isVoice(name) ? t("Voice note") : name);

function release() {
  if (playing) player.replaceWith(playing.button);
  playing = undefined;
  URL.revokeObjectURL(player.src);
  player.removeAttribute("src");
  player.load();
}

player.onended = release;
// A browser pauses what has left the page, as a message does that is deleted.
player.onpause = () => player.isConnected || release();
// A dialog that closes stays in the page.
document.addEventListener("close", ({ target }) => Object(target).contains(player) && release(), { capture: true });

/**
 * A button that turns into the player. What is playing goes on when its message is drawn anew.
 * @param {unknown} id Tells this one from all others on the page.
 * @param {() => Promise<Blob>} load
 */
export function playButton(id, load) {
  const play = attempt(async () => {
    const sound = await load();
    const start = await sound.slice(0, 8).text();
    if (!button.isConnected) return;
    release();
    playing = { id, button };
    player.src = URL.createObjectURL(new Blob([sound], { type: TYPES.find(([, sign]) => sign.test(start))?.[0] }));
    button.replaceWith(player);
    await player.play().catch(({ name }) => {
      if (name !== "NotSupportedError") return;
      release();
      throw new Error(t("This browser cannot play that voice note. Save it, and open it in another app."));
    });
  });
  const button = make("button", { type: "button", className: "play", onclick: play }, t("Listen"));
  if (!playing || playing.id !== id) return button;
  playing.button = button;
  return player;
}
