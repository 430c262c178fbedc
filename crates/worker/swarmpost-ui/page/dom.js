// Building the page. Strings only ever become text nodes, so other people's words cannot become markup.

import { fromCore } from "./core-words.js";
import { t } from "./language.js";
import { isMixed, withNumbers } from "./numbers.js";

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} id
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function find(tag, id) {
  const element = document.querySelector(`${tag}#${id}`);
  if (!element) throw new TypeError(`the page has no ${tag}#${id}`);
  return /** @type {HTMLElementTagNameMap[Tag]} */ (element);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {(Node | string | false | null)[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  fill(element, ...children);
  return element;
}

/**
 * Replaces an element's children. One that takes its direction from its text is for users' text.
 * @param {HTMLElement} element
 * @param {(Node | string | false | null)[]} children
 */
export function fill(element, ...children) {
  const nodes = children.filter((child) => child !== false && child !== null);
  element.replaceChildren(...nodes);
  if (!((element.dir === "auto" || element.localName === "bdi") && isMixed(element.textContent ?? ""))) return;
  element.replaceChildren(...nodes.flatMap((node) => (typeof node === "string" ? withNumbers(node) : node)));
}

/** @type {WeakMap<Element, string>} */
const drawnFrom = new WeakMap();

/** A release can go unheard, as under a menu. */
const PRESS_MILLISECONDS_MAX = 1000;

/**
 * The button or link that is held down. A click is lost if that is drawn anew before its release, so its list waits.
 * @type {Element | null}
 */
let pressed = null;
/** @type {Map<HTMLElement, () => void>} */
const putOff = new Map();

function release() {
  pressed = null;
  [...putOff.values()].forEach((redraw) => redraw());
}

document.addEventListener("pointerdown", ({ target }) => {
  const button = (pressed = target instanceof Element ? target.closest("button, a") : null);
  setTimeout(() => pressed === button && release(), PRESS_MILLISECONDS_MAX);
});
document.addEventListener("click", release);

/**
 * Makes `list` show `items`, and leaves unchanged ones alone, so that focus, selection and photos stay put.
 * @template Item
 * @param {HTMLElement} list
 * @param {Item[]} items
 * @param {(item: Item) => HTMLElement} draw
 */
export function showAll(list, items, draw) {
  putOff.delete(list);
  if (list.contains(pressed)) return void putOff.set(list, () => showAll(list, items, draw));
  const stale = Map.groupBy(list.children, (child) => drawnFrom.get(child));
  // Times are drawn without their date on their own day.
  const today = new Date().toDateString();
  const wanted = items.map((item) => {
    const source = JSON.stringify([today, item]);
    const element = stale.get(source)?.shift() ?? draw(item);
    drawnFrom.set(element, source);
    return element;
  });
  stale.forEach((elements) => elements.forEach((element) => element.remove()));
  wanted.forEach((element, place) => {
    if (list.children[place] !== element) list.insertBefore(element, list.children[place] ?? null);
  });
}

/**
 * The work whose failure is on show. Each failure is a new object.
 * @type {{work: unknown, isAsked: boolean} | undefined}
 */
let failure;

/**
 * Makes an event handler that shows why `work` failed, until it or something that the worker does next succeeds.
 * @param {() => unknown} work
 * @returns {(event?: Event) => Promise<void>}
 */
export function attempt(work) {
  return async (event) => {
    // The first click may have put another message's button under the pointer.
    if (event instanceof MouseEvent && event.detail > 1) return;
    if (event?.type === "submit") event.preventDefault();
    const [problem, before] = [find("p", "problem"), failure];
    const isAsked = ["submit", "click", "change"].includes(event?.type ?? "");
    const isRetry = before?.work === work || isAsked;
    try {
      await work();
      if (isRetry && failure === before) problem.togglePopover(false);
    } catch (error) {
      // A redraw that fails for the same reason must not hide what became of the worker's own action.
      if (!isAsked && failure?.isAsked && problem.matches(":popover-open")) return;
      failure = { work, isAsked };
      // Outside an open dialog, it would be hidden from a screen reader.
      (document.querySelector("dialog[open]") ?? document.body).append(problem);
      problem.textContent = fromCore(error instanceof Error ? error.message : String(error));
      problem.showPopover();
    }
  };
}

/**
 * Asks before something that is hard to undo. The focus starts on "Cancel", so a stray Enter does nothing.
 * @param {string} question
 * @param {string} verb What the button that agrees says.
 * @returns {Promise<boolean>}
 */
export function ask(question, verb) {
  const dialog = find("dialog", "question");
  find("p", "question-text").textContent = question;
  const agree = find("button", "agree");
  agree.textContent = verb;
  // The second click of a double click may land on it.
  agree.onclick = (event) => event.detail < 2 && dialog.close("agreed");
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "agreed")));
}

const COPIED_MILLISECONDS = 2000;

/**
 * @param {HTMLButtonElement} button
 * @param {() => string | Promise<string>} text What it puts on the clipboard.
 */
export function copies(button, text) {
  const label = button.textContent;
  button.ariaLive = "polite";
  button.onclick = attempt(async () => {
    await navigator.clipboard.writeText(await text());
    button.textContent = t("✓ Copied");
    setTimeout(() => (button.textContent = label), COPIED_MILLISECONDS);
  });
}

/**
 * A double click submits a form twice.
 * @param {HTMLFormElement} form
 * @param {() => Promise<void>} work
 */
export function submitsOnce(form, work) {
  form.onsubmit = attempt(async () => {
    if (form.ariaBusy) return;
    form.ariaBusy = "true";
    await work().finally(() => (form.ariaBusy = null));
  });
}
