# Event ids are 64 hexadecimal digits, as a SHA-256 of the message is.
id_format: long
