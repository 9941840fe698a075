package com.nivaro.velocity.simulator.filesystem;

import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/** A file or a directory, which serves as its own attributes. It has no timestamps. */
abstract sealed class Inode implements BasicFileAttributes permits RegularFile, Directory {
    int linkCount;

    @Override
    public FileTime lastModifiedTime() {
        return creationTime();
    }

    @Override
    public FileTime lastAccessTime() {
        return creationTime();
    }

    @Override
    public FileTime creationTime() {
        return FileTime.fromMillis(0);
    }

    @Override
    public boolean isRegularFile() {
        return this instanceof RegularFile;
    }

    @Override
    public boolean isDirectory() {
        return this instanceof Directory;
    }

    @Override
    public boolean isSymbolicLink() {
        return false;
    }

    @Override
    public boolean isOther() {
        return false;
    }

    @Override
    public Object fileKey() {
        return this;
    }
}
