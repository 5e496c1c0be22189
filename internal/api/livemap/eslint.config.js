import js from "@eslint/js";

// Android 10 came with Chrome 74, which reads nothing later than ES2019. tsc finds undefined names.
export default [
  {ignores: ["page/*/"]},
  js.configs.recommended,
  {languageOptions: {ecmaVersion: 2019}, rules: {"no-undef": "off", "eqeqeq": "error", "prefer-const": "error"}},
];
