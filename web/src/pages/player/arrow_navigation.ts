import { getNextFocus } from "@bbc/tv-lrud-spatial";

/** Returns whether the focused control itself needs the arrow key, as a text field does to move its caret. */
function isEditingKey(control: Element, key: string): boolean {
  if (!(control instanceof HTMLInputElement) || key === "ArrowUp" || key === "ArrowDown") {
    return false;
  }
  // A slider has no caret.
  return key === "ArrowLeft" ? control.selectionStart !== 0 : control.selectionEnd !== control.value.length;
}

function findInitialFocus(scope: Element): HTMLElement | null {
  const selectors = ["[data-initial-focus]", ".film-card", "main button", "main a", "button"];
  return selectors.map((selector) => scope.querySelector<HTMLElement>(selector)).find(Boolean) ?? null;
}

/** Moves the focus in the direction of an arrow key that nothing else has handled. A remote control has no Tab key. */
export function moveFocus(event: KeyboardEvent): void {
  // eslint-disable-next-line @typescript-eslint/no-deprecated -- The library's types take only a key code.
  const { key, keyCode, target, defaultPrevented, altKey, ctrlKey, metaKey, shiftKey } = event;
  const control = target as HTMLElement;
  const hasModifier = altKey || ctrlKey || metaKey || shiftKey;
  if (!key.startsWith("Arrow") || defaultPrevented || hasModifier || isEditingKey(control, key)) {
    return;
  }
  const scope = (document.querySelector("dialog[open]") ?? document.fullscreenElement ?? document.body) as HTMLElement;
  const next = control === document.body ? findInitialFocus(scope) : getNextFocus(control, keyCode, scope);
  if (next) {
    event.preventDefault();
    next.focus();
  }
}
