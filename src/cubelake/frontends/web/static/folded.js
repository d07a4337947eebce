// A name without what people spell differently. The list of cities' other names is built with this too.

const PLAIN = { ß: "ss", ø: "o", ł: "l", đ: "d", ı: "i", æ: "ae" };

export const folded = (text) =>
  text.toLowerCase().normalize("NFD").replace(/[\p{M}'’ʻ]/gu, "").replace(/[^a-z]/g, (letter) => PLAIN[letter] ?? letter)
    .replace(/[^\p{L}]+/gu, " ").replace(/\b(saint|sankt)\b/g, "st").trim();
