import { useEffect, useState } from "preact/hooks";

/** A hand that rests on the mouse moves it less. */
const MIN_MOVE_PX = 5;
/** From aiming at a row to touching it. */
const AIM_DURATION_MS = 1000;

function findRow({ target }: MouseEvent): HTMLElement | null {
  return target instanceof Element ? target.closest("li") : null;
}

/** Notes in each row's `data-guarded-until` when a finger can have been aimed at it, after it has taken another's index. */
function observeRows(): MutationObserver {
  const previousRows = new WeakMap<Element, Element[]>();
  const markMovedRows = (): void => {
    for (const list of document.querySelectorAll(".rows")) {
      const [previous = [], rows] = [previousRows.get(list), [...list.querySelectorAll<HTMLElement>(":scope > .row")]];
      previousRows.set(list, rows);
      for (const row of rows.filter((each, index) => index < previous.length && previous[index] !== each)) {
        row.dataset.guardedUntil = String(performance.now() + AIM_DURATION_MS);
      }
    }
  };
  const observer = new MutationObserver(markMovedRows);
  observer.observe(document.body, { childList: true, subtree: true });
  markMovedRows();
  return observer;
}

/**
 * Ignores a click on a button whose row has moved under the resting mouse or just before a touch, because it was aimed
 * at another row. Returns the latest click if it was ignored.
 */
export function useClickGuard(): MouseEvent | undefined {
  const [ignoredClick, setIgnoredClick] = useState<MouseEvent>();
  useEffect(() => {
    const listeners = new AbortController();
    const options = { capture: true, signal: listeners.signal };
    let hover: { row: Element | null; x: number; y: number } | undefined;
    const isAtHover = ({ x, y }: MouseEvent): boolean => !!hover && Math.hypot(x - hover.x, y - hover.y) < MIN_MOVE_PX;
    const recordHover = (event: PointerEvent): void => {
      if (event.pointerType === "mouse" && !isAtHover(event)) {
        hover = { row: findRow(event), x: event.x, y: event.y };
      }
    };
    let isTouchEarly = false;
    const recordPress = (event: PointerEvent): void => {
      isTouchEarly = event.pointerType !== "mouse" && event.timeStamp < Number(findRow(event)?.dataset.guardedUntil);
    };
    const checkClick = (event: MouseEvent): void => {
      const isButton = event.target instanceof Element && event.target.closest("button") !== null;
      const hasMoved = isButton && (isTouchEarly || (isAtHover(event) && hover?.row !== findRow(event)));
      [hover, isTouchEarly] = [undefined, false];
      setIgnoredClick(hasMoved ? event : undefined);
      if (hasMoved) {
        event.preventDefault();
        event.stopPropagation();
      }
    };
    addEventListener("pointermove", recordHover, options);
    addEventListener("pointerdown", recordPress, options);
    addEventListener("wheel", () => (hover = undefined), options);
    addEventListener("click", checkClick, options);
    const observer = observeRows();
    return () => {
      listeners.abort();
      observer.disconnect();
    };
  }, []);
  return ignoredClick;
}
