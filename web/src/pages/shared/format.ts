/** Returns "m:ss", or "h:mm:ss" from one hour on. */
export function formatTime(timeS: number): string {
  const [hours, minutes, seconds] = [timeS / 3600, (timeS / 60) % 60, timeS % 60].map((part) => Math.floor(part));
  const padPart = (part: number): string => String(part).padStart(2, "0");
  return hours > 0 ? `${hours}:${padPart(minutes)}:${padPart(seconds)}` : `${minutes}:${padPart(seconds)}`;
}

export function formatCount(count: number, noun: string): string {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** Returns a CSS percentage, at most 100%. */
export function formatShare(part: number, whole: number): string {
  return `${Math.min(100, whole > 0 ? (100 * part) / whole : 0)}%`;
}

export function formatBitRate(bitsPerSecond: number): string {
  return `${(bitsPerSecond / 1e6).toFixed(1)} Mbit/s`;
}

export function formatBytes(byteCount: number): string {
  const [size, unit] = byteCount >= 1e12 ? [1e12, "TB"] : byteCount >= 1e9 ? [1e9, "GB"] : [1e6, "MB"];
  return `${(byteCount / size).toFixed(byteCount / size < 100 ? 1 : 0)} ${unit}`;
}
