import { Check } from "lucide-preact";
import type { ComponentChildren, JSX } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";

import { useWindowEvent } from "../shared/hooks.js";

export interface MenuItem {
  label: string;
  detail?: string;
  isSelected: boolean;
  onSelect: () => void;
}

/** A menu button with the keyboard behaviour of the WAI-ARIA pattern. It is absent when there is nothing to choose. */
export function Menu(props: { label: string; items: MenuItem[]; children: ComponentChildren }): JSX.Element | null {
  const { label, items, children } = props;
  const [focusedIndex, setFocusedIndex] = useState<number>();
  const isOpen = focusedIndex !== undefined;
  const root = useRef<HTMLDivElement>(null);
  // A click has a count in `detail`, and a key has none. After a click, keys are shortcuts again.
  const closeMenu = ({ detail }: UIEvent): void => {
    setFocusedIndex(undefined);
    if (detail === 0) {
      root.current?.querySelector("button")?.focus();
    }
  };
  const closeIfOutside = ({ target }: Event): void => {
    if (!root.current?.contains(target as Node)) {
      setFocusedIndex(undefined);
    }
  };
  useWindowEvent("pointerdown", closeIfOutside);
  useWindowEvent("focusin", closeIfOutside);
  useLayoutEffect(() => root.current?.querySelector<HTMLElement>("[tabindex='0']")?.focus(), [focusedIndex]);

  const handleKey = (event: KeyboardEvent): void => {
    const step = { ArrowDown: 1, ArrowUp: items.length - 1 }[event.key];
    if (step !== undefined) {
      event.preventDefault();
      setFocusedIndex((index = 0) => (index + step) % items.length);
    } else if (event.key === "Escape") {
      closeMenu(event);
    }
  };
  const selectedIndex = items.findIndex((item) => item.isSelected);
  return items.length < 2 ? null : (
    <div class="menu" ref={root}>
      <button
        class="quiet"
        title={label}
        aria-label={label}
        aria-haspopup="menu"
        aria-expanded={isOpen}
        onClick={() => setFocusedIndex(isOpen ? undefined : Math.max(selectedIndex, 0))}
      >
        {children}
      </button>
      {isOpen && (
        <div role="menu" aria-label={label} onKeyDown={handleKey} onClick={closeMenu}>
          {items.map((item, index) => (
            <button
              key={index}
              class="quiet"
              role="menuitemradio"
              aria-checked={item.isSelected}
              tabIndex={index === focusedIndex ? 0 : -1}
              onClick={item.onSelect}
            >
              <Check size={16} />
              <bdi>{item.label}</bdi>
              <span class="muted">{item.detail}</span>
            </button>
          ))}
        </div>
      )}
    </div>
  );
}
