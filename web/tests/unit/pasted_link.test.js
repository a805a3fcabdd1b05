import assert from "node:assert/strict";
import { test } from "node:test";

import { parsePastedLink } from "../../src/pages/shared/pasted_link.js";

const token = `eyJhbGciOiJIUzI1NiJ9.eyJyb2xlIjoidmlld2VyIn0.${"x-".repeat(21)}x`;
const film = "0123456789".repeat(4);
const link = `https://films.example.org/#token=${token}&film=${film}`;

test("a link is found in the text around it", () => {
  const wrapped = link.replace(/.{30}/g, "$&\n ");
  for (const text of [link, `Film #3 tonight: ${link}`, `${link} enjoy`, `${link} dad`, `<${link}>.`, wrapped]) {
    assert.deepEqual(parsePastedLink(text), { token, film });
  }
  assert.deepEqual(parsePastedLink(`${link}-12 enjoy`), { token, film: `${film}-12` });
});

test("a token alone names no film, and other text is left for the host to refuse", () => {
  assert.deepEqual(parsePastedLink(` ${token} enjoy`), { token });
  assert.deepEqual(parsePastedLink("no token"), { token: "notoken" });
});
