/** Imports CSV and JSON Lines; see docs/develop/import.md. */
@NullMarked
package com.nivaro.velocity.ingest.file;

import org.jspecify.annotations.NullMarked;
