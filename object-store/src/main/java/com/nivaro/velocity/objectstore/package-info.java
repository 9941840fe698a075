/** The stores of backups that need libraries: S3-compatible buckets, and encryption. No node loads this package. */
@NullMarked
package com.nivaro.velocity.objectstore;

import org.jspecify.annotations.NullMarked;
