/** A token is a JWT that ends with 43 characters of HMAC-SHA256, and a film id begins with 40 hexadecimal digits. */
const TOKEN_PATTERN = /eyJ[\w-]+\.[\w-]+\.[\w-]{43}/;
const FILM_PATTERN = /[#&]film=([\da-f]{40}(?:[\da-f]{24})?(?:-\d+)?)/;

/** Finds the token and the film in a pasted token or message, whose link a mail program may have wrapped. */
export function parsePastedLink(text: string): { token: string; film?: string } {
  const joined = text.replace(/\s/g, "");
  const film = FILM_PATTERN.exec(joined)?.[1];
  return { token: TOKEN_PATTERN.exec(joined)?.[0] ?? joined, ...(film && { film }) };
}
