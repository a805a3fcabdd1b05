import { useEffect, useState } from "preact/hooks";

/** A hand that rests on the mouse moves it less. */
const MIN_MOVE_PX = 5;

function findRow({ target }: MouseEvent): Element | null {
  return target instanceof Element ? target.closest("li") : null;
}

/**
 * Ignores a click on a button whose row has moved under the resting mouse, because it was aimed at another row. Returns
 * the latest click if it was ignored.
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
    const checkClick = (event: MouseEvent): void => {
      const isButton = event.target instanceof Element && event.target.closest("button") !== null;
      const hasMoved = isButton && isAtHover(event) && hover?.row !== findRow(event);
      hover = undefined;
      setIgnoredClick(hasMoved ? event : undefined);
      if (hasMoved) {
        event.preventDefault();
        event.stopPropagation();
      }
    };
    addEventListener("pointermove", recordHover, options);
    addEventListener("wheel", () => (hover = undefined), options);
    addEventListener("click", checkClick, options);
    return () => listeners.abort();
  }, []);
  return ignoredClick;
}
