/** Android's and iOS's limits for the two taps of a double tap are a little lower. */
const DOUBLE_TAP_INTERVAL_MS = 350;
const DOUBLE_TAP_DISTANCE_PX = 30;

function findControl({ target }: Event): EventTarget | null {
  return target instanceof Element ? (target.closest("a, button, input, select, summary, .screen") ?? target) : target;
}

/** A skip button that the first press has revealed does not count, because members tap it where it will appear. */
function isOtherControl(event: Event, first?: EventTarget | null): boolean {
  const second = findControl(event);
  const isRevealed =
    first instanceof Element && first.matches(".screen") && second instanceof Element && second.matches(".skip");
  return second !== first && !isRevealed;
}

function cancelEvent(event: Event): void {
  event.preventDefault();
  event.stopPropagation();
}

/**
 * Ignores the second press of a double click or double tap if it lands on another control than the first, which has
 * then replaced the page or closed a menu under the pointer. Repeated presses of one control are not affected.
 */
export function guardRepeatedPresses(): void {
  const options = { capture: true, passive: false };
  let clickedControl: EventTarget | null = null;
  let isIgnoringMouse = false;
  const checkMousePress = (event: MouseEvent): void => {
    isIgnoringMouse = event.detail > 1 && isOtherControl(event, clickedControl);
    if (isIgnoringMouse) {
      cancelEvent(event);
    } else {
      clickedControl = findControl(event);
    }
  };
  addEventListener("mousedown", checkMousePress, options);
  // A key also causes clicks, and a touch `pointerup`.
  for (const name of ["pointerdown", "keydown"]) {
    addEventListener(name, () => (isIgnoringMouse = false), options);
  }
  for (const name of ["pointerup", "click", "dblclick"]) {
    addEventListener(name, (event) => isIgnoringMouse && cancelEvent(event), options);
  }

  let tap: { control: EventTarget | null; x: number; y: number; endTimeMs: number } | undefined;
  const checkTouch = (event: TouchEvent): void => {
    const { clientX: x, clientY: y } = event.changedTouches[0];
    const isRepeated =
      tap &&
      event.timeStamp - tap.endTimeMs < DOUBLE_TAP_INTERVAL_MS &&
      Math.hypot(x - tap.x, y - tap.y) < DOUBLE_TAP_DISTANCE_PX;
    if (isRepeated && isOtherControl(event, tap?.control)) {
      cancelEvent(event);
    } else {
      tap = { control: findControl(event), x, y, endTimeMs: -Infinity };
    }
  };
  addEventListener("touchstart", checkTouch, options);
  addEventListener("touchend", ({ timeStamp }) => tap && (tap.endTimeMs = timeStamp), options);
  // A swipe is no tap.
  addEventListener("pointercancel", () => (tap = undefined), options);
}
