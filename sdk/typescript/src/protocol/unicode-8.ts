/** Hexadecimal ranges with every character of Unicode 8 that takes part in normalization, and no later one. A test of the Go client checks them. */
const RANGES = `
  3c-374 37a-37e 384-38a 38c-38c 38e-3a1 3a5-4f9 591-5c7 610-61a 622-6ed 711-74a 7eb-7f3 816-82d 859-85b 8e3-95f 9bc-9be 9c7-9c7 9cb-9cd 9d7-9d7 9dc-9dd 9df-9df
  a33-a33 a36-a36 a3c-a3c a4d-a4d a59-a5b a5e-a5e abc-abc acd-acd b3c-b3e b47-b48 b4b-b4d b56-b57 b5c-b5d b92-b94 bbe-bbe bc6-bc7 bca-bcd bd7-bd7 c46-c48
  c4d-c4d c55-c56 cbc-cc2 cc6-cc8 cca-ccd cd5-cd6 d3e-d3e d46-d47 d4a-d4d d57-d57 dca-dca dcf-dcf dd9-ddf e38-e3a e48-e4b eb8-eb9 ec8-ecb f18-f43 f4d-f69
  f71-f93 f9d-fb9 fc6-fc6 1025-108d 1100-11c2 135d-135f 1714-1714 1734-1734 17d2-17dd 18a9-18a9 1939-193b 1a17-1a18 1a60-1a7c 1a7f-1a7f 1ab0-1abd 1b05-1b44
  1b6b-1b73 1baa-1bf3 1c37-1c37 1cd0-1cf4 1cf8-1cf9 1dc0-1df5 1dfc-1f15 1f18-1f1d 1f20-1f45 1f48-1f4d 1f50-1f57 1f59-1f59 1f5b-1f5b 1f5d-1f5d 1f5f-1f7d
  1f80-1fb4 1fb6-1fc4 1fc6-1fd3 1fd6-1fdb 1fdd-1fef 1ff2-1ff4 1ff6-1ffe 2000-203e 20d0-20f0 2126-212b 2190-232a 2adc-2adc 2cef-2cf1 2d7f-2d7f 2de0-2dff
  302a-302f 3046-3094 3099-30fe 3133-3163 326e-327e 3304-334e a66f-a6f1 a806-a806 a8c4-a8c4 a8e0-a8f1 a92b-a953 a9b3-a9c0 aab0-aac1 aaf6-aaf6 abed-abed
  ac00-d7a3 f900-fa6d fa70-fad9 fb1d-fb36 fb38-fb3c fb3e-fb3e fb40-fb41 fb43-fb44 fb46-fbb1 fc5b-fd3d fe20-fe4c fe70-fe74 fe76-fefa ff9e-ffaf ffc2-ffc7
  ffca-ffcf ffd2-ffd7 ffda-ffdc ffe3-ffe3 101fd-101fd 102e0-102e0 10376-1037a 10a0d-10a0f 10a38-10a3a 10a3f-10a3f 10ae5-10ae6 11046-11046 1107f-110ba
  11100-11134 11173-11173 111c0-111ca 11235-11236 112e9-112ea 1133c-1133e 11347-11347 1134b-1134d 11357-11357 11366-1136c 11370-11374 114b0-114c3 115af-115af
  115b8-115c0 1163f-1163f 116b6-116b7 1172b-1172b 16af0-16af4 16b30-16b36 1bc9e-1bc9e 1d15e-1d1c0 1d242-1d244 1e8d0-1e8d6 1f213-1f213 2f800-2fa1d`;

const RUN_PATTERN = new RegExp(`[${RANGES.replace(/\w+/g, '\\u{$&}').replace(/\s/g, '')}]+`, 'gu');

/** Returns the NFC of `text` on any runtime as Unicode 8 defines it: a later character stays, and separates its neighbors. */
export const composeAsUnicode8 = (text: string): string => text.replace(RUN_PATTERN, (run) => run.normalize('NFC'));
