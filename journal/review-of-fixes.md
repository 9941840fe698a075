# Review of the fixes for wrong answers, lost data and leaks
