/** What the pages and the library use, and Chromium 79 lacks. eslint.config.js refuses any other such feature. */
import "core-js/es/array/at.js";
import "core-js/es/string/replace-all.js";

// Chromium 90 added the option `signal`, before this method.
if (!Object.keys(AbortSignal.prototype).includes("throwIfAborted")) {
  AbortSignal.prototype.throwIfAborted = function () {
    if (this.aborted) {
      throw new DOMException("the signal is aborted", "AbortError");
    }
  };

  // eslint-disable-next-line @typescript-eslint/unbound-method -- It is called with the target as `this`.
  const { addEventListener } = EventTarget.prototype;
  EventTarget.prototype.addEventListener = function (this: EventTarget | undefined, name, listener, options) {
    // A call of the global function has no `this`.
    const target = this ?? window;
    const signal = typeof options === "object" ? options.signal : undefined;
    if (!signal?.aborted) {
      addEventListener.call(target, name, listener, options);
      signal?.addEventListener("abort", () => target.removeEventListener(name, listener, options));
    }
  };
}
